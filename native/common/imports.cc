#include "imports.h"

#include <elf.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace meshcut {
namespace {

struct Redirect {
  const char* library;
  const char* symbol;
  void* replacement;
  int slots_changed;
};

const Elf64_Phdr* find_segment(const dl_phdr_info& library, Elf64_Word type) {
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type == type) return &segment;
  }
  return nullptr;
}

Elf64_Xword dynamic_entry(const dl_phdr_info& library, Elf64_Sxword tag) {
  auto* entry = reinterpret_cast<const Elf64_Dyn*>(library.dlpi_addr + find_segment(library, PT_DYNAMIC)->p_vaddr);
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return entry->d_tag == tag ? entry->d_un.d_val : 0;
}

// The linker makes some slots read-only once it has filled them.
bool write_slot(const dl_phdr_info& library, Elf64_Addr offset, void* value) {
  const Elf64_Addr page_bytes = sysconf(_SC_PAGESIZE), page_mask = ~(page_bytes - 1);
  const Elf64_Phdr* sealed = find_segment(library, PT_GNU_RELRO);
  const bool read_only =
      sealed && offset >= (sealed->p_vaddr & page_mask) && offset < ((sealed->p_vaddr + sealed->p_memsz) & page_mask);
  void* page = reinterpret_cast<void*>((library.dlpi_addr + offset) & page_mask);
  if (read_only && mprotect(page, page_bytes, PROT_READ | PROT_WRITE) != 0) return false;
  __atomic_store_n(reinterpret_cast<void**>(library.dlpi_addr + offset), value, __ATOMIC_SEQ_CST);
  if (read_only) mprotect(page, page_bytes, PROT_READ);
  return true;
}

int visit_library(dl_phdr_info* library, size_t, void* argument) {
  auto& redirect = *static_cast<Redirect*>(argument);
  if (!std::string_view(library->dlpi_name).ends_with(redirect.library)) return 0;
  const auto* symbols = reinterpret_cast<const Elf64_Sym*>(dynamic_entry(*library, DT_SYMTAB));
  const auto* names = reinterpret_cast<const char*>(dynamic_entry(*library, DT_STRTAB));
  const auto visit_table = [&](Elf64_Sxword table, Elf64_Sxword table_bytes, size_t skipped) {
    const std::span relocations(reinterpret_cast<const Elf64_Rela*>(dynamic_entry(*library, table)),
                                dynamic_entry(*library, table_bytes) / sizeof(Elf64_Rela));
    for (const Elf64_Rela& relocation : relocations.subspan(skipped)) {
      if (std::strcmp(names + symbols[ELF64_R_SYM(relocation.r_info)].st_name, redirect.symbol) != 0) continue;
      redirect.slots_changed += write_slot(*library, relocation.r_offset, redirect.replacement);
    }
  };
  visit_table(DT_JMPREL, DT_PLTRELSZ, 0);
  // Relocations that name no symbol come first. There are megabytes of them, which reading would make resident.
  visit_table(DT_RELA, DT_RELASZ, dynamic_entry(*library, DT_RELACOUNT));
  return 1;
}

}  // namespace

void redirect_import(const char* library, const char* symbol, void* replacement) {
  Redirect redirect{library, symbol, replacement, 0};
  dl_iterate_phdr(visit_library, &redirect);
  if (!redirect.slots_changed) {
    throw std::runtime_error(std::string("No loaded library named ") + library + " imports " + symbol);
  }
}

}  // namespace meshcut
