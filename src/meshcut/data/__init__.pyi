# lazy_loader reads this file at run time, and its `from` imports must be relative.
from .examples import Examples as Examples
from .examples import shuffled as shuffled
from .feed import Feed as Feed
from .schedules import Schedule as Schedule
from .stacking import Rows as Rows
from .streams import Stream as Stream
from .token_files import TokenFiles as TokenFiles
