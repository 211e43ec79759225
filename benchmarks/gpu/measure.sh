#!/bin/bash
# usage: measure.sh EXAMPLES LOGS [PART...]
# Measures kernels and steps on one Hopper GPU (README.md). EXAMPLES is the project's examples/, and `meshcut` is on PATH.
HERE=$(dirname "$(realpath "$0")") E=$(realpath "$1") L=$(realpath -m "$2"); shift 2
H=hopper_attention ONE="--target h200 --mesh data=1" DECODER="decoder_1b.py $ONE,model=1 --memory 64GB"
# cuDNN before 9.25 passes its trial only on short sequences.
SHORT="$DECODER --set length=512 --set batch=64" EXPERTS="experts_job.py $ONE --memory 32GB"
export PYTHONUNBUFFERED=1 PYTHONPATH=$E:$HERE${PYTHONPATH:+:$PYTHONPATH}
mkdir -p "$L" && cd "$HERE" || exit
x() {
    local name=$1 began=$SECONDS; shift
    LAUNCHES_TO=$L/$name.launches timeout -k 3 "${LIMIT:-200}" python3 "$@" > "$L/$name.log" 2>&1
    echo "== $name: exit $?, $((SECONDS - began)) s"
    grep -E '^\||^\{"(jax|torch|meshcut|experts)"|^[A-Za-z.]*Error|The kernel "' "$L/$name.log" | cut -c1-"${WIDE:-280}"
}
for part in ${@:-step peers faults inside coarse large_faults shared matmuls llama kernels exactness prototypes experts models}; do
    case $part in
    kernels)
        LIMIT=120
        x exact kernels.py exact "exact length=4096" &
        x cudnn kernels.py cudnn "cudnn length=4096" "cudnn window=1024" "cudnn group=4" "cudnn ranges=0 length=2048" &
        x grouped kernels.py "exact group=4" "exact group=8 tokens=1000 length=1000 features=80" &
        x masked kernels.py "exact window=1024" "exact ranges=2 may_have_empty_rows=True" &
        x narrow kernels.py "exact features=64 group=8 has_sink=True" "exact ranges=0 length=2048" &
        x latent kernels.py "exact features=192 values=128" "cudnn features=192 values=128" &
        x wide kernels.py "exact features=256 heads=8 cap=50." "exact features=256 heads=8" &
        x precise kernels.py "exact rounds_weights=False" "exact cap=50." loop &
        wait; unset LIMIT ;;
    plans)  # These need no GPU, and the steps then find them in the cache.
        meshcut plan $EXPERTS > "$L/plan_experts.log" 2>&1 &
        meshcut plan $SHORT > "$L/plan_short.log" 2>&1 &
        wait ;;
    tables)
        x tables kernels.py "exact has_bias=True" "exact has_mask=True" &
        x atomics speed.py "cudnn atomics=1" &
        wait ;;
    step) x step step_meshcut.py $DECODER ;;
    inside)
        x experts_step step_meshcut.py $EXPERTS
        x cudnn_step step_meshcut.py $SHORT ;;
    matmuls) x matmuls matmuls.py ;;
    peers)
        cublas=xla_gpu_enable_triton_gemm=false
        x jax_scan step_jax.py attention=cudnn $cublas xla_gpu_enable_dynamic_slice_fusion=false &
        x jax_loop step_jax.py attention=cudnn layers_as=loop $cublas &
        x torch_compiled step_torch.py --compile &
        wait ;;
    faults | large_faults | shared | models) timeout 270 "$HERE/promises.sh" "$E" "$L/$part" $part ;;
    exactness) x exactness exactness.py plain upcast plain32 cudnn loop exact $H:remainder:centres ;;
    prototypes)
        x remainder speed.py $H "$H mean='pass'" "$H mean='rounded' centres=0" &
        x others speed.py "cudnn atomics=1" doctored triton_attention &
        wait ;;
    experts)
        for kind in meshcut pallas torch; do x experts_$kind experts.py $kind & done
        x embedding embedding.py &
        wait ;;
    llama)
        x llama_eager llama_1b.py
        x llama step_meshcut.py llama_1b.py $ONE ;;
    esac
    echo "-- $part: $SECONDS s"
done
wait
