"""Declares what a run honours of a trainer's arguments, callbacks and methods. Anything else is refused by its name."""

import dataclasses
import inspect
import math
from collections.abc import Iterator
from typing import Any

from meshcut.errors import BadInput
from meshcut.project.own_code import is_users_class, is_users_file

_IN_ITS_CODE = """per_device_train_batch_size per_device_eval_batch_size num_train_epochs max_steps learning_rate
    lr_scheduler_type lr_scheduler_kwargs warmup_steps warmup_ratio optim optim_args weight_decay adam_beta1 adam_beta2
    adam_epsilon optim_target_modules gradient_accumulation_steps max_grad_norm label_smoothing_factor bf16 tf32
    activation_checkpointing activation_checkpointing_kwargs gradient_checkpointing gradient_checkpointing_kwargs
    use_cache neftune_noise_alpha seed data_seed dataloader_drop_last dataloader_num_workers dataloader_prefetch_factor
    remove_unused_columns label_names train_sampling_strategy length_column_name sortish_sampler accelerator_config
    model_init_kwargs trust_remote_code router_aux_loss_coef chat_template_path dataset_text_field dataset_kwargs
    dataset_num_proc eos_token pad_token max_length truncation_mode shuffle_dataset packing packing_strategy
    padding_free pad_to_multiple_of eval_packing completion_only_loss assistant_only_loss loss_type loss_weights
    disable_dropout precompute_ref_log_probs precompute_ref_batch_size ld_alpha f_divergence_type
    f_alpha_divergence_coef label_smoothing beta use_weighting discopop_tau logging_nan_inf_filter"""
"""The trainer's own code, which a run calls, acts on these."""
_OF_THE_RUN = "eval_strategy eval_steps save_strategy save_steps save_total_limit"
"""`run_options` translates these."""
_WITHOUT_EFFECT = """output_dir run_name project do_train do_eval do_predict logging_strategy logging_steps
    logging_first_step log_on_each_node log_level log_level_replica disable_tqdm
    skip_memory_metrics prediction_loss_only eval_do_concat_batches eval_use_gather_object eval_accumulation_steps
    include_for_metrics batch_eval_metrics metric_for_best_model greater_is_better save_only_model save_on_each_node
    enable_jit_checkpoint restore_callback_states_from_checkpoint full_determinism use_cpu torch_compile
    torch_compile_backend torch_compile_mode torch_empty_cache_steps auto_find_batch_size average_tokens_across_devices
    dataloader_pin_memory dataloader_persistent_workers dataloader_multiprocessing_context dataloader_in_order
    ddp_find_unused_parameters ddp_bucket_cap_mb ddp_broadcast_buffers ddp_static_graph ddp_backend ddp_timeout
    local_rank fsdp_config liger_kernel_config hub_token hub_private_repo hub_model_id hub_strategy hub_always_push
    hub_revision trackio_space_id trackio_bucket_id trackio_static_space_id generation_max_length generation_num_beams
    generation_config ref_model_mixup_alpha ref_model_sync_steps"""
"""These only place the work or show it, which a run does in its own way, or only qualify something that is refused."""
_ACCEPTED = frozenset(f"{_IN_ITS_CODE} {_OF_THE_RUN} {_WITHOUT_EFFECT}".split())

_LEAVE_OUT, _SHARDS = "Leave it out.", "Leave it out, since Meshcut shards the model by itself."
_REMEDIES = {
    **dict.fromkeys(("fsdp", "deepspeed", "parallelism_config"), _SHARDS),
    **dict.fromkeys(("activation_offloading", "use_liger_kernel"), "Leave it out. The compiler keeps to a memory cap."),
    **dict.fromkeys(("fp16", "fp16_full_eval", "bf16_full_eval"), "Use bf16=True."),
    "report_to": 'Set it to "none", and give the run --tensorboard or --wandb.',
    "push_to_hub": "Export the run with --huggingface, and upload that folder.",
    "load_best_model_at_end": "Export the step that has the best evaluation, with --step.",
    "resume_from_checkpoint": "A run resumes by itself. To begin with a checkpoint's weights, load the model from it.",
    "eval_on_start": "Run `meshcut eval --step 0`.",
    "predict_with_generate": "Generate from the export, or under meshcut.open.",
}
_CALLBACKS = ("DefaultFlowCallback", "ProgressCallback", "PrinterCallback", "NotebookProgressCallback")
_CALLBACKS += ("JITCheckpointCallback",)  # type: ignore[assignment]
_TRAINERS = ("transformers.Trainer", "transformers.Seq2SeqTrainer", "trl.SFTTrainer", "trl.DPOTrainer")
_CALLED = """__init__ model_init compute_loss _compute_loss training_step prediction_step get_batch_samples log
    _get_num_items_in_batch _prepare_input _prepare_inputs compute_loss_context_manager autocast_smart_context_manager
    create_optimizer create_scheduler get_decay_parameter_names get_optimizer_cls_and_kwargs get_train_dataloader
    get_eval_dataloader get_test_dataloader _get_dataloader _get_train_sampler _get_eval_sampler _prepare_dataset
    _remove_unused_columns _set_signature_columns_if_needed set_initial_training_values num_examples predict
    compute_ref_log_probs floating_point_ops create_model_card"""
"""A subclass may override these. A run calls them as `train` does, or training does not depend on them."""


def library_class(trainer: Any) -> type:
    """Returns the nearest of a trainer's classes whose loop a run follows."""
    for kind in type(trainer).__mro__:
        if f"{kind.__module__.partition('.')[0]}.{kind.__name__}" in _TRAINERS:
            return kind
    raise BadInput(f"from_trainer was given a {type(trainer).__name__}. Give a Trainer, or a function that makes one.")


def refuse_what_is_not_honoured(trainer: Any) -> None:
    """Raises BadInput with all that a run would not do as the trainer's own `train` does."""
    found = [*_of_arguments(trainer.args), *_of_values(trainer), *_of_callbacks(trainer), *_of_methods(trainer)]
    if found:
        lines = (f"  {name}: {remedy}" for name, remedy in found)
        raise BadInput("\n".join([f"A run cannot do all that this {type(trainer).__name__} asks for.", *lines]))


def _of_arguments(args: Any) -> Iterator[tuple[str, str]]:
    """A field that the user's own class adds is read only by the user's code, which either runs or is refused."""
    libraries = next(kind for kind in type(args).__mro__ if not is_users_class(kind))
    for field in dataclasses.fields(libraries):
        value = getattr(args, field.name)
        if field.name not in _ACCEPTED and value != field.default and (value or field.default is True):
            yield f"{field.name}={value!r}", _REMEDIES.get(field.name, _LEAVE_OUT)


def _of_values(trainer: Any) -> Iterator[tuple[str, str]]:
    args = trainer.args
    if args.world_size > 1 or args.n_gpu > 1:
        yield "several processes or GPUs", "Give use_cpu=True, and use no launcher. The mesh says where a run trains."
    if not hasattr(trainer.train_dataset, "__len__"):
        for name in (each for each in ("eval_strategy", "save_strategy") if getattr(args, each) == "epoch"):
            yield f"{name}='epoch' for a stream", 'A run has to know beforehand at which steps that is. Use "steps".'
    if args.save_strategy == "best":
        yield "save_strategy='best'", _REMEDIES["load_best_model_at_end"]
    if args.lr_scheduler_type in ("reduce_lr_on_plateau", "greedy"):
        yield f"lr_scheduler_type={args.lr_scheduler_type.value!r}", "A schedule may depend only on the step's number."
    if any(word in args.optim for word in ("bit", "paged", "lomo", "layerwise", "schedule_free", "apex", "xla", "npu")):
        yield f"optim={args.optim.value!r}", 'Use "adamw_torch", whose state a run shards.'
    if getattr(args, "train_sampling_strategy", "") == "batch_rebalance":
        yield "train_sampling_strategy='batch_rebalance'", 'Use "group_by_length".'
    if trainer.compute_metrics and args.eval_strategy != "no":
        yield "compute_metrics", "No machine holds all predictions. Give from_trainer `evaluations=` in its place."
    if getattr(trainer.model, "is_quantized", False):
        yield "a quantized model", "Load it in bfloat16. A run shards it."
    if trainer.state.global_step:
        yield "a trainer that has trained", "Make a new one."


def _of_callbacks(trainer: Any) -> Iterator[tuple[str, str]]:
    for kind in map(type, trainer.callback_handler.callbacks):
        is_known = kind.__name__ in _CALLBACKS and kind.__module__.startswith("transformers.")
        is_reporter = kind.__module__.startswith("transformers.integrations") and trainer.args.report_to
        if not (is_known or is_reporter):
            yield f"the callback {kind.__name__}", "Follow the run with `observers=`, or steer it under meshcut.open."


def _of_methods(trainer: Any) -> Iterator[tuple[str, str]]:
    known = library_class(trainer)
    for name, method in inspect.getmembers_static(known, inspect.isfunction):
        package = method.__globals__.get("__name__", "").partition(".")[0]
        is_patched = package not in ("transformers", "trl") and is_users_file(method.__code__.co_filename)
        if name not in _CALLED.split() and (is_patched or inspect.getattr_static(trainer, name) is not method):
            yield f"its own {name}()", "A run does not call that. Move the code into compute_loss or training_step."


def run_options(args: Any, steps: int, steps_an_epoch: int) -> dict[str, Any]:
    """Returns the options of `meshcut.train` that a trainer's arguments stand for."""

    def interval(strategy: str, given: float) -> int | None:
        if strategy != "steps":
            return steps_an_epoch if strategy == "epoch" else None
        return math.ceil(given * steps) if given < 1 else int(given)

    options = {"steps": steps, "eval_every": interval(args.eval_strategy, args.eval_steps)}
    saves = interval(args.save_strategy, args.save_steps)
    if saves and args.save_total_limit:
        options |= {"commit_every": saves, "keep": args.save_total_limit}
    else:
        options["keep_every"] = saves
    return {name: value for name, value in options.items() if value}
