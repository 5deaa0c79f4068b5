# A half-saved setting erases viewing records

**Found by** two independent model testers, of the core and of the operator's tools.

**How it showed.** `keep_traces_days: 365` reached a site's cluster file as `3` for two seconds, and records that were ten days old went.

**Cause.** The [stores' fix](half-saved-setting-expires-traces.md) had missed the sites, which trimmed their files each second by the setting of that moment. By reading, they also shared the fault of [two wrong clocks](two-wrong-clocks-expire-early.md).

**Fix.** `Retention` uses a setting once it has stood for a minute, and [measures the age of records](wrong-clocks-at-start-expire-records.md).

**Cost.** A site expires nothing in its first minute.

**Test.** `RetentionTest`.
