meshcut_module(_transport
  collective_queue.cc ffi.cc generation.cc message_format.cc message_plan.cc module.cc pending_collective.cc
  pending_round.cc reduce.cc regions.cc shared_channel.cc stream.cc tcp_channel.cc)
