// Times versions of causal attention in turns, and marks with "!" any whose bits differ from the first's.
//     attention_turns f|b NAME...
// Build each version of attention.cc as NAME.so, with -shared -fPIC -DMESHCUT_ATTEND=attend_avx2 -DMESHCUT_ONLY=TYPE
// and its instruction set's flags. Build this with -rdynamic -I native/cpu_kernels, and run it in their folder.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <random>
#include <string>
#include <vector>

#include "attention.h"
#include "spare_thread.h"
using namespace meshcut;
void meshcut::run_tasks(const Tasks& t) {
  for (int64_t i = 0; i < t.count; ++i) t.run(t.callers_state, i, i + 1);
}
char* map(size_t bytes) {
  auto* p = (char*)mmap(0, bytes + (2 << 20), 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  p += -(size_t)p & ((2 << 20) - 1);
  madvise(p, bytes, MADV_HUGEPAGE);
  return p;
}
double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
struct S {
  int64_t b, l, h, g, d;
};
int main(int argc, char** argv) {
  syscall(SYS_arch_prctl, 0x1023, 18);
  _mm_setcsr(_mm_getcsr() | 0x8040);
  bool f = argv[1][0] == 'f';
  int es = f ? 4 : 2;
  using G = void (*)(const Attention&, const Workspace&);
  std::vector<G> gs;
  for (int i = 2; i < argc; i++) {
    void* h = dlopen((std::string("./") + argv[i] + ".so").c_str(), RTLD_NOW);
    if (!h) return puts(dlerror());
    gs.push_back((G)dlsym(h, "_ZN7meshcut11attend_avx2ERKNS_9AttentionERKNS_9WorkspaceE"));
  }
  const int64_t B = 24 << 20;
  char* m[12];
  std::minstd_rand r;
  for (auto& p : m) {
    p = map(B);
    for (int64_t i = 0; i < B / es; i++) {
      float x = (int(r() % 2001) - 1000) / 997.f;
      memcpy(p + i * es, (char*)&x + 4 - es, es);
    }
  }
  const Workspace w{map(8 << 20), 2 << 20};
  std::vector<int32_t> pos(8192), low(1, 0);
  for (int i = 0; i < 8192; i++) pos[i] = i;
  for (S s : {S{4, 128, 8, 1, 64}, S{1, 64, 8, 1, 32}, S{2, 512, 4, 1, 64}, S{1, 2048, 4, 1, 64}, S{1, 1024, 1, 4, 128},
              S{1, 1024, 2, 4, 128}, S{2, 512, 3, 3, 64}, S{2, 512, 2, 8, 64}, S{70, 128, 1, 1, 32}}) {
    int64_t batch[] = {s.b}, d0[] = {1, 1, 1, 1, 1}, dq[] = {1, 1, 1, s.l, 1}, dk[] = {1, 1, 1, 1, s.l};
    Range range{{low.data(), d0}, {pos.data(), dq}, {pos.data(), dk}};
    int64_t n = s.b * s.l * s.h * s.g * s.d, nk = n / s.g;
    int i = 0;
    auto make = [&](int i, bool back) {
      Attention a{};
      int64_t o = i % (B / (n * 4)) * n * 4;
      a.type = f ? Element::kF32 : Element::kGroupedBF16;
      a.batch = batch;
      a.heads = s.h;
      a.groups = s.g;
      a.queries = a.keys = s.l;
      a.features = a.value_features = s.d;
      a.q = m[0] + o;
      a.k = m[1] + o;
      a.v = m[2] + o;
      a.out = m[3] + o;
      a.shift = (float*)(m[4] + o);
      a.total = (float*)(m[5] + o);
      a.scale = .125;
      a.fill = -1e4;
      a.rounds_weights = !f;
      a.ranges = {&range, 1};
      if (back)
        a.d_out = m[6] + o, a.d_q = (float*)(m[7] + o), a.d_k = (float*)(m[8] + o), a.d_v = (float*)(m[9] + o),
        a.means = (float*)(m[10] + o);
      return a;
    };
    double fl = 2. * n * (s.l + 64);
    int turns = std::clamp(6e9 / fl, 7., 100.);
    for (int back : {0, 1}) {
      std::vector<std::vector<double>> ts(gs.size());
      if (back)
        for (int i = 0; i < std::min<int64_t>(B / (n * 4), turns * gs.size() + 1); i++) gs[0](make(i, 0), w);
      i = 0;
      for (int t = 0; t < turns; t++)
        for (size_t g = 0; g < gs.size(); g++) {
          auto a = make(++i, back);
          double b = now();
          gs[g](a, w);
          ts[g].push_back(now() - b);
        }
      printf("%s %ld,%4ld,%ld,%ld,%3ld ", back ? "B" : "F", s.b, s.l, s.h, s.g, s.d);
      for (size_t g = 0; g < gs.size(); g++) {
        gs[g](make(0, back), w);
        int64_t o = 0;
        bool same = 1;
        double err = 0;
        for (auto [p, z] : back ? std::vector<std::pair<int, int64_t>>{{7, n * 4}, {8, nk * 4}, {9, nk * 4}}
                                : std::vector<std::pair<int, int64_t>>{{3, n * es}}) {
          if (!g) memcpy(m[11] + o, m[p], z);
          same &= !memcmp(m[11] + o, m[p], z);
          if (back || f)
            for (int64_t j = 0; j < z / 4; j++)
              err = std::max<double>(err, fabs(((float*)(m[11] + o))[j] - ((float*)m[p])[j]));
          o += z;
        }
        std::vector<double> q;
        for (int t = 0; t < turns; t++) q.push_back(ts[0][t] / ts[g][t]);
        std::sort(q.begin(), q.end());
        auto v = ts[g];
        std::sort(v.begin(), v.end());
        printf(" | %7.2f ms %4.0f %.2f", v[turns / 2] / 1e6, fl * (back ? 2.5 : 1) / v[turns / 2], q[turns / 2]);
        if (!same) printf("! %.0e", err);
      }
      puts("");
    }
  }
}
