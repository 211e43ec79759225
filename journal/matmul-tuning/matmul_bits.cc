// Compares the bits of two versions of the matmul on random shapes, with guard pages around their memory.
//     matmul_bits f|b|d|i NAME NAME
// Build each version of gemm.cc as NAME.so, with -shared -fPIC -DMESHCUT_GEMM=gemm_avx2 -DMESHCUT_ONLY=TYPE and its
// instruction set's flags. Build this with -rdynamic -I native/cpu_kernels, and run it in their folder.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <cstdio>
#include <cstring>
#include <ctime>
#include <random>
#include <string>
#include <vector>

#include "gemm.h"
#include "spare_thread.h"
using namespace meshcut;
std::mt19937 r(7);
int mode;
void meshcut::run_tasks(const Tasks& t) {
  int64_t a = 0, b = t.count;
  while (a < b) {
    if (mode && r() % 3 == 0) {
      --b;
      t.run(t.spares_state, b, b - 1);
    } else {
      t.run(t.callers_state, a, a + 1);
      ++a;
    }
  }
}
char* guarded(size_t n) {
  n = (n + 63) / 64 * 64;
  size_t m = (n + 4095) / 4096 * 4096;
  char* p = (char*)mmap(0, m + 8192, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(p, 4096, 0);
  mprotect(p + 4096 + m, 4096, 0);
  return p + 4096 + m - n;
}
int main(int argc, char** argv) {
  syscall(SYS_arch_prctl, 0x1023, 18);
  _mm_setcsr(_mm_getcsr() | 0x8040);
  char ty = argv[1][0];
  using G = void (*)(const Contraction&, const Workspace&);
  G g[2];
  for (int i = 0; i < 2; i++) {
    void* h = dlopen((std::string("./") + argv[2 + i] + ".so").c_str(), RTLD_NOW);
    if (!h) return puts(dlerror());
    g[i] = (G)dlsym(h, "_ZN7meshcut9gemm_avx2ERKNS_11ContractionERKNS_9WorkspaceE");
  }
  const int64_t B = 64 << 20;
  char *A = guarded(B), *Bm = guarded(B), *C[2] = {guarded(B), guarded(B)}, *W = guarded(kWorkspaceBytes);
  int es = ty == 'f' ? 4 : ty == 'd' ? 8 : ty == 'i' ? 1 : 2;
  for (char* p : {A, Bm})
    for (int64_t i = 0; i < B / es; i++) {
      float x = (int(r() % 2001) - 1000) / 997.f;
      double y = x;
      if (es == 8)
        memcpy(p + 8 * i, &y, 8);
      else if (es == 1)
        p[i] = r();
      else
        memcpy(p + i * es, (char*)&x + 4 - es, es);
    }
  long n = 0, bad = 0;
  for (time_t e = time(0) + 20; time(0) < e; n++) {
    auto sz = [&] {
      int k = r() % 5;
      int64_t v = 1 + r() % (k == 0 ? 9 : k == 1 ? 100 : k == 2 ? 300 : k == 3 ? 700 : 1400);
      return r() % 3 ? v : (v + 31) / 32 * 32;
    };
    int64_t m = sz(), nn = sz(), k = sz(), b = r() % 4 ? 1 : 2;
    bool ta = r() % 2, tb = r() % 2, tc = r() % 6 == 0, narrow = es == 2 && r() % 2, acc = !narrow && r() % 2;
    int os = narrow ? 2 : es == 8 ? 8 : 4;
    Axis ba{b, m * k, nn * k, m * nn}, ro{m, ta ? 1 : k, 0, tc ? 1 : nn}, co{nn, 0, tb ? k : 1, tc ? m : 1},
        de{k, ta ? m : 1, tb ? 1 : nn, 0};
    auto ne = [](const Axis& x) { return Nest{&x, 1, 0, x.size}; };
    Nest rows = ne(ro), depth = ne(de);
    if (r() % 8 == 0) rows.begin = r() % m;
    if (r() % 8 == 0) depth.begin = r() % k;
    int64_t cb = b * m * nn * os;
    for (int i = 0; i < 2; i++) {
      mode = i && r() % 2;
      memset(C[i] + B - cb - 256, 0x3c, cb + 256);
      if (i && r() % 4 == 0) memset(W, 0xff, kWorkspaceBytes);
      g[i]({Element::kBF16, narrow ? Element::kBF16 : Element::kF32, A + B - b * m * k * es, Bm + B - b * nn * k * es,
            C[i] + B - cb, ne(ba), rows, ne(co), depth, acc},
           {W, r() % 2 ? 512 << 10 : 2 << 20});
    }
    if (memcmp(C[0] + B - cb - 256, C[1] + B - cb - 256, cb + 256) && bad++ < 5)
      printf("BAD %ld %ld %ld ta%d tb%d tc%d n%d a%d\n", m, nn, k, ta, tb, tc, narrow, acc);
  }
  printf("%s %s: %ld cases %ld bad\n", argv[2], argv[3], n, bad);
}
