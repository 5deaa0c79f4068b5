# A broadcast's audio description became the show's sound

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The description was listed before the main sound, and the show had only that.

**Cause.** A TS marks no track as the default, so the first was taken.

**Fix.** With no default, the first track that is no commentary, description or dub is taken.

**Test.** `OrdinaryFilesTest`, the film `description-first.ts`.
