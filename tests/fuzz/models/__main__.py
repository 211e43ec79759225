import sys

from tests.fuzz.models.campaign import main

sys.exit(main())
