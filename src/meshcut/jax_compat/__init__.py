"""Hides the differences between the supported releases of JAX. Nothing else imports JAX's private modules.

So supporting a new release means checking one package. CONTRIBUTING.md has the steps.
"""

import jax

from meshcut.errors import MeshcutError

try:
    from meshcut.jax_compat.clients import (
        coordination_client,
        jaxlib_core,
        lapack,
        plugin_client,
        replica_groups,
        to_stablehlo,
        xla_bridge,
        xla_client,
    )
    from meshcut.jax_compat.dispatching import (
        accept_packed_arguments,
        call_for_shortcut,
        check_for_nans,
        checks_for_nans,
        clear_with_jax_caches,
        current_mesh,
        dispatcher,
        jit_would_execute,
        locating_nans,
        marked_parameters,
    )
    from meshcut.jax_compat.jaxprs import (
        INFERRED_SHARDINGS,
        SOURCE_LOCATIONS,
        DeviceArray,
        KeyDtype,
        TypedNdArray,
        TypedScalar,
        abstract_mesh,
        compute_type,
        explicit_axes_hidden,
        global_name,
        keeping_checks,
        map_equations,
        repeatable_check_codes,
        to_plain_jaxpr,
        without_meshes,
    )
    from meshcut.jax_compat.pallas import (
        load_in_layout,
        on_arrays,
        resized_pallas_call,
        store_from_registers,
        with_kernel_metadata,
        with_more_tables,
        written_refs,
    )
    from meshcut.jax_compat.passes import HloModule, add_pass_after_scheduling
    from meshcut.jax_compat.primitives import (
        COMPOSITE_BODY,
        NEEDED_UNDER_A_MESH,
        accelerator_lowerings_of,
        cudnn_attention,
        declared_sharding_rule,
        dense_ragged_dot,
        draw_poisson,
        gamma_one,
        iota_2x32_shape,
        key_implementation,
        lowered_as,
        lowering_of,
        philox4x32_p,
        random_bits,
        scaled_dot,
        scan_arity,
        sorts_before,
        unrolled_threefry,
    )
    from meshcut.jax_compat.releases import (
        CRASHES_ON_EMPTY_OPERANDS,
        HAS_LARGER_IMPORTS,
        KEEPS_NANS,
        LAPACK_LIBRARY,
        LOADER_OVERFLOWS_ITS_STACK,
        NEEDS_CUDNN_TO_COMPILE,
        NEWEST_TESTED,
        OLDEST_TESTED,
        PASSES_LOSE_ALIASES,
        SORTS_IN_PLACE,
        STORES_SLICES_OF_CONSTANTS,
        XLA_LIBRARY,
        is_tested,
        logger,
        warn_if_untested,
    )
    from meshcut.jax_compat.settings import (
        SETTINGS,
        equation_setting_names,
        keeps_subnormals,
        parse_setting,
        trace_settings,
        traced_setting_names,
    )
    from meshcut.jax_compat.tracers import answer_reads, evaluate_now
except ImportError as error:
    raise MeshcutError(
        f"Meshcut does not work with JAX {jax.__version__}: {error}.\n"
        "Install a release that it supports (docs/jax.md), or upgrade Meshcut."
    ) from None
