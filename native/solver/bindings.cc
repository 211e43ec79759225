// meshcut._solver: planner/cost.py and planner/solver.py are its only users.
#include <nanobind/nanobind.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/vector.h>

#include <stdexcept>

#include "search.h"

namespace nb = nanobind;
using namespace nb::literals;
using namespace meshcut::solver;

namespace {

using Shape = std::vector<std::int64_t>;
using PlainSharding = std::pair<Slots, int>;
using PlainLink = std::pair<double, double>;
using PlainSolution = std::vector<Slots>;
using Unlocked = nb::call_guard<nb::gil_scoped_release>;

Sharding decode(const PlainSharding& sharding) { return {Assignment(sharding.first), sharding.second}; }

Solution decode(const PlainSolution& plain) { return {plain.begin(), plain.end()}; }

PlainSolution encode(const Search& search, const Solution& solution) {
  PlainSolution plain;
  for (std::size_t site = 0; site < solution.size(); ++site)
    plain.push_back(solution[site].slots(search.model().sites[site].slots.size()));
  return plain;
}

void bind_costs(nb::module_& module) {
  nb::class_<Hardware>(module, "Hardware")
      .def("__init__", [](Hardware* self, std::vector<int> sizes, std::vector<bool> is_inside, PlainLink inside,
                          PlainLink between) {
        if (sizes.size() > kMaxParts) throw std::invalid_argument("the mesh has too many prime factors");
        PartSet inside_parts = 0;
        for (int part = 0; part < std::ssize(sizes); ++part) inside_parts |= is_inside[part] ? bit(part) : 0;
        new (self) Hardware{sizes, inside_parts, {inside.first, inside.second}, {between.first, between.second}};
      });
  module.def("transfer_seconds",
             [](const Hardware& hardware, Shape shape, int item_bytes, PlainSharding from, PlainSharding to) {
               return transfer_seconds(hardware, {shape, item_bytes}, decode(from), decode(to));
             });
  module.def("reshard_seconds",
             [](const Hardware& hardware, Shape shape, int item_bytes, PlainSharding from, PlainSharding to) {
               return reshard_seconds(hardware, {shape, item_bytes}, decode(from), decode(to));
             });
}

void bind_model(nb::module_& module) {
  nb::class_<Slot>(module, "Slot")
      .def(nb::init<std::int64_t, std::optional<std::vector<int>>, std::map<std::int64_t, double>>(), "size"_a,
           "pinned"_a.none(), "moved"_a);
  nb::class_<ArrayType>(module, "ArrayType").def(nb::init<Shape, int>());
  nb::class_<Port>(module, "Port").def(nb::init<ArrayType, Slots, std::vector<int>, int, bool>());
  nb::class_<Site>(module, "Site").def(nb::init<std::vector<Slot>, Slots, std::vector<Port>, double, double>());
  nb::class_<Edge>(module, "Edge").def(nb::init<int, int, int, int, double>());
  nb::class_<Model>(module, "Model").def(nb::init<Hardware, Slots, std::vector<Site>, std::vector<Edge>>());
  nb::class_<Prices>(module, "Prices").def(nb::init<std::vector<std::vector<double>>, std::vector<double>>());
}

void bind_search(nb::module_& module) {
  nb::class_<Search>(module, "Search")
      .def(nb::init<Model>())
      .def(
          "solve",
          [](const Search& search, const Prices& prices, const std::vector<PlainSolution>& plain, int fresh_starts,
             int sweeps, bool keep_arithmetic) {
            std::vector<Solution> starts;
            for (const PlainSolution& start : plain) starts.push_back(decode(start));
            return encode(search, search.solve(prices, starts, {fresh_starts, sweeps, keep_arithmetic}));
          },
          Unlocked())
      .def(
          "avoiding",
          [](const Search& search, const Prices& prices, const PlainSolution& solution, int edge) {
            return encode(search, search.avoiding(prices, decode(solution), edge));
          },
          Unlocked())
      .def(
          "measure",
          [](const Search& search, const Prices& prices, const PlainSolution& solution) {
            return search.measure(prices, decode(solution));
          },
          Unlocked());
  nb::class_<Measurement>(module, "Measurement")
      .def_ro("site_seconds", &Measurement::site_seconds)
      .def_ro("edge_seconds", &Measurement::edge_seconds)
      .def_ro("port_bytes", &Measurement::port_bytes)
      .def_ro("copy_bytes", &Measurement::copy_bytes);
}

}  // namespace

NB_MODULE(_solver, module) {
  nb::set_leak_warnings(false);  // Python caches some of these objects until it exits.
  bind_costs(module);
  bind_model(module);
  bind_search(module);
}
