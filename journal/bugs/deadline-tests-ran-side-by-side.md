# Tests that judge deadlines ran beside others

**Found by** a search for tests that fail by chance. It ran 183 integration tests, four at a time on seven cores, which is about a sixth of the CPU that CI gives each.

**How it showed.** Three failed:

- `StageIT` gives its crowds 12 s to get ready, and one took longer.
- A browser was not back at its killed home site within 40 s.
- A browser dialed twice more than expected while its site was frozen.

**Cause.** Each judges a deadline, and so depends on the machine's load. That a lack of CPU delayed the two browsers is inferred, and was not traced.

**Fix.** `StageIT` and `BrowserViewerIT` now run alone. So do the tests that passed but demand a real run without a stall or a late base layer: `OperatorIT`, `FarOriginAndSlowDiskIT`, two of `RunIT` and one of `UpgradeIT`.
No scenario, limit or assertion has changed. The whole suite takes some minutes longer.

**Since then** such tests run side by side, [each on four cores of its own](../test-lanes.md).
