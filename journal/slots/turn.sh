#!/bin/bash
# Runs several labs side by side on 32 cores. OLD and NEW are checkouts, each with its .venv, and OUT is a directory.
#     turn.sh goodput|copies OLD NEW OUT
old=$(realpath "$2") new=$(realpath "$3") out=$4
mkdir -p "$out/always"; export PATH=$PATH:/usr/sbin:/sbin
echo 'import sys
if "services.coordinator" in " ".join(sys.orig_argv):
    from meshcut.runtime.protocol.coordinator import partners; partners.COPYING_SHARE = 100.0' >"$out/always/sitecustomize.py"
lab() { # NAME CHECKOUT CORES SECONDS ARGUMENTS...
  (cd "$2" && XDG_CACHE_HOME=$out/$1.cache taskset -c "$3" timeout -s KILL "$4" .venv/bin/python "${@:5}" >"$out/$1.log" 2>&1) &
}
decoder="-m benchmarks.kept_goodput --mesh data=2,model=2"
if [ "$1" = goodput ]; then
  core=0
  for engine in native jax; do for kind in old new copying; do
    checkout=$new; [ $kind = old ] && checkout=$old
    PYTHONPATH=$([ $kind = copying ] && echo "$out/always") lab $engine-$kind "$checkout" $core-$((core + 4)) 690 \
      $decoder "$out/$engine-$kind" --engine $engine --seconds 610 --every 85
    core=$((core + 5))
  done; done
  wait; python3 "$new/journal/slots/accounts.py" "$out"/{native,jax}-{old,new,copying}
else
  export PYTHONPATH=$new/journal/slots/copy_cost
  COPY_COST=$out/decoder-8.steps lab d8 "$new" 0-7 250 $decoder "$out/d8" --every 9999
  COPY_COST=$out/decoder-4.steps lab d4 "$new" 8-11 250 $decoder "$out/d4" --every 9999
  COPY_COST=$out/lab-4.steps lab l4 "$new" 12-15 250 benchmarks/fault_costs.py "$out/l4" --faults --calm-s 999
  COPY_COST=$out/lab-8.steps lab l8 "$new" 16-23 250 benchmarks/fault_costs.py "$out/l8" --faults --calm-s 999
  COPY_COST=$out/lab-jax-8.steps lab j8 "$new" 24-31 250 benchmarks/fault_costs.py "$out/j8" --faults --calm-s 999 --engine jax
  wait; for steps in "$out"/*.steps; do python3 "$PYTHONPATH/sitecustomize.py" "$steps"; done
fi
