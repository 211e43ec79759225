"""Meshes, layouts and the geometry of blocks. Pure: nothing here knows about JAX or processes."""

from meshcut.layout.layout import Box, Combiner, Layout
from meshcut.layout.links import Link, Links
from meshcut.layout.mesh import Mesh, Part, Parts, block_index, ceil_div, describe_parts, ways
from meshcut.layout.transfer import Kind, Transfer, Window

__all__ = [
    "Box",
    "Combiner",
    "Kind",
    "Layout",
    "Link",
    "Links",
    "Mesh",
    "Part",
    "Parts",
    "Transfer",
    "Window",
    "block_index",
    "ceil_div",
    "describe_parts",
    "ways",
]
