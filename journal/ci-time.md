# CI in twenty minutes

The measurements follow.
