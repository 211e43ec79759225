import sys

from tests.fuzz.jobs.campaign import main

sys.exit(main())
