#!/bin/bash
# usage: pack.sh PYTHON KIT [PACKAGE...]
# Makes a folder that measures this checkout on a GPU machine with no network: KIT/run.sh LOGS PART...
# That machine must have JAX with CUDA, PyTorch, and the same minor version of Python as PYTHON.
# Name each of Meshcut's other dependencies that it lacks.
set -euo pipefail
ROOT=$(realpath "$(dirname "$0")/../..") PYTHON=$1 KIT=$2; shift 2
mkdir -p "$KIT"
"$PYTHON" -m pip wheel -q --no-deps -w "$KIT/wheels" "$ROOT" "$@"
cp -R "$ROOT/examples" "$ROOT/benchmarks/gpu" "$KIT"
cat > "$KIT/run.sh" <<'END'
#!/bin/bash
KIT=$(dirname "$(realpath "$0")") SITE=${TMPDIR:-/tmp}/meshcut-kit/site-packages
[ -d "$SITE" ] || python3 -m pip install -q --no-index --no-deps --target "$SITE" "$KIT"/wheels/*.whl || exit
nvidia-smi --query-gpu=name,driver_version,power.limit --format=csv,noheader
PYTHONPATH=$SITE PATH=$SITE/bin:$PATH exec "$KIT/gpu/measure.sh" "$KIT/examples" "$@"
END
chmod +x "$KIT/run.sh"
