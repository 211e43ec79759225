# One NaN spoilt a whole interpolated image

**Found by** an independent test of assumptions about PyTorch.

**How it showed.** Depth maps with a missing pixel were scaled and masked. The loss was 0, and nothing was learnt.

**Cause.** Resampling was a matmul with a dense matrix, and 0 times NaN is NaN.

**Fix.** Each result gathers the inputs that it gives weight to. So does adaptive average pooling. PyTorch also multiplies a neighbour whose weight is exactly 0, so it can have a NaN in a few more results.

**Test.** `test_one_bad_pixel_spoils_only_its_neighbours`.

**Cost.** The gradient is a scatter and not a matmul.
