# A bucket that answers 503 SlowDown for under a second fails `cdg cluster restore`
- Status: fixed
- Kind: other
- Scripts: `throttled_bucket_fails_restore`
- Finder: a model that tested the operator's tools
- Trigger: During a restore with archived objects, the bucket answers 503 SlowDown for 3 s. S3 documents that answer, and asks for retries with exponential backoff.
- Symptom: It exits 1 after about 0.2 s of retries. The objects that it has uploaded stay in the bucket. By reading, a repetition has a new restore ID, so it uploads everything again, and no cluster deletes the first prefix.
- Expected: The restore waits and finishes.
- Cause: A restore had the two retries of a pass.
- Fix: It repeats each request for two minutes, with exponential backoff.
- Test: the scenario `throttled_bucket_fails_restore`
