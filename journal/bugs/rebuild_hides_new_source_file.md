# A rebuild keeps a new or renamed source file out of the thread
- Status: fixed
- Kind: data loss
- Scripts: `rebuild_hides_new_source_file`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: One shell call creates `src/tax.js`, and a bundler renames `dist/index-HASH.js`. `cdg sync` exits 0 with "src/tax.js is not recorded: it appeared when a private file disappeared". After `mv src/cart.js lib/; sed -i ... lib/cart.js; rm -rf dist`, the teammate's committed `cart.js` is deleted and nothing replaces it. The first effect is in docs/reference/recorded-files.md since b6538abe; the half rename is not.
- Cause: b6538abe, `RemovedFiles::may_include` in capture/ignored_inventory.rs compares only names and sizes. A compiler's output has its source's stem, and bundles and `node_modules` have the sources' extension at all sizes. The removal of the old path is recorded although the new path is listed.
- Fix: The inventory keeps eight sampled hashes of each file's first 4 KiB, and a new file needs three of them, or the same name. One with the name of a recorded file that the same scan finds removed is exempt.
- Test: the scenario
