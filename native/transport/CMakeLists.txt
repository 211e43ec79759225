meshcut_module(_transport
  combine.cc generation.cc exchange.cc ffi.cc flight.cc frame.cc lane.cc module.cc regions.cc schedule.cc shared_channel.cc
  stream.cc tcp_channel.cc)
