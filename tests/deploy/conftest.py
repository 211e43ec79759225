"""The launchers' tests train the same job as the runtime's."""

from tests.runtime.conftest import hurry, slowly, undisturbed  # noqa: F401
