#!/bin/bash
# usage: measure.sh EXAMPLES LOGS [PART...]
# Measures kernels and steps on one Hopper GPU (README.md). EXAMPLES is the project's examples/, and `meshcut` is on PATH.
# The parts are smoke, attention, peers, plain, kernel, twice, faults, experts, llama and models. With none named, all of them run.
HERE=$(dirname "$(realpath "$0")") E=$(realpath "$1") L=$(realpath -m "$2"); shift 2
PROMISES=$HERE/promises.sh H=hopper_attention ONE="--target h200 --mesh data=1"
ONCE=xla_gpu_enable_dynamic_slice_fusion=false
export PYTHONUNBUFFERED=1 PYTHONPATH=$E:$HERE${PYTHONPATH:+:$PYTHONPATH}
mkdir -p "$L" && cd "$HERE" || exit
x() {
    local name=$1 began=$SECONDS; shift
    timeout -k 3 "${LIMIT:-200}" python3 "$@" > "$L/$name.log" 2>&1
    echo "== $name: exit $?, $((SECONDS - began)) s"
    grep -E '^\||^\{"(jax|torch|meshcut|experts)"|^[A-Za-z.]*Error' "$L/$name.log" | cut -c1-"${WIDE:-280}"
}
for part in ${@:-smoke attention peers plain kernel twice faults experts llama models}; do
    case $part in
    smoke)  # A kernel that hangs would hold everyone's turn, so it is tried first.
        python3 -c "import torch, torch._inductor.compile_fx, meshcut.cli, optax" & warm=$!
        LIMIT=70 x smoke exactness.py --length 1024 $H:remainder:centres; tail -n 6 "$L/smoke.log" | cut -c1-300
        grep -q "both +16" "$L/smoke.log" || H=triton_attention; wait $warm ;;
    attention)
        x own speed.py $H "$H length=4096" "$H head=64" "$H mean='pass'" &
        x tuned speed.py "$H mean='rounded' centres=0" "$H forward_turns=0 dq_turns=1 dkv_turns=1" \
            "$H forward_block=64 forward_slots=4 dq_block=64 dq_slots=4 dq_registers=1 dkv_slots=2" &
        x varied speed.py "$H head=64 length=4096" "$H shared=4 cap=30. sinks=1" "$H window=1024" &
        x cudnn speed.py cudnn{," length=4096"," head=64"," head=64 length=4096"}{," atomics=1"} doctored &
        x others speed.py triton_attention "triton_attention forward=(128,64,8,3) dq=(128,32,4,3) dkv=(64,64,4,2)" loop &
        x exact exactness.py plain upcast plain32 cudnn centred doctored loop $H:{remainder,remainder:centres,pass:centres} &
        x features exactness.py --features --length 1024 plain $H:remainder:centres &
        [[ " $* " == *" peers "* ]] || wait ;;
    peers)
        cublas=xla_gpu_enable_triton_gemm=false same=xla_gpu_exclude_nondeterministic_ops=true
        x jax_scan step_jax.py attention=cudnn $cublas &
        x jax_once step_jax.py attention=cudnn $cublas $ONCE &
        x jax_loop step_jax.py attention=cudnn layers_as=loop $cublas &
        x jax_own step_jax.py attention=$H layers_as=loop $cublas $same &
        x embedding embedding.py &
        x matmuls matmuls.py &
        x torch_eager step_torch.py &
        x torch_compiled step_torch.py --compile &
        wait ;;
    plain) PATIENCE=100 x plain step_meshcut.py decoder_1b.py $ONE,model=1 ;;
    kernel) PATIENCE=100 PLUG_IN=1 XDG_CACHE_HOME=$(mktemp -d) x kernel step_meshcut.py decoder_1b.py $ONE,model=1 --xla-option $ONCE --memory 64GB ;;
    twice) PATIENCE=100 PLUG_IN=1 XDG_CACHE_HOME=$(mktemp -d) x twice step_meshcut.py decoder_1b.py $ONE,model=1 ;;
    faults | models) timeout 270 "$PROMISES" "$E" "$L/$part" $part ;;
    experts)
        for kind in meshcut pallas cudnn torch; do x experts_$kind experts.py $kind & done
        x llama_eager llama_1b.py &
        wait
        PATIENCE=60 x tiles step_meshcut.py experts_job.py $ONE --memory 32GB
        PATIENCE=60 PLUG_IN=1 XDG_CACHE_HOME=$(mktemp -d) x grouped step_meshcut.py experts_job.py $ONE --memory 32GB ;;
    llama) x llama step_meshcut.py llama_1b.py $ONE ;;
    esac
    echo "-- $part: $SECONDS s"
done
wait
