# A listen of several tables could not resume after one was renamed

- **Found by** a tester of the fixes of restores.
- **Symptom.** With its history version, it was `compacted` under the new name, although that had never been used.
- **Cause.** The version of several collections mixes in their name versions, so that a swap changes it. So did every rename.
- **Fix.** The check also accepts the version without the name versions of collections whose names no other has had, since those confuse none. It has no cost.
- **Failed attempt.** The first fix issued that version too. A tester showed that a listen then could not resume between a session of 0.6.0 and one of this release, if a table had ever been renamed.
- **Open.** A version that was issued after one rename does not survive another, since the catalog does not keep every earlier name version.
- **Tests.** `test_resume_listen_of_two_tables_after_rename`, and `test_resume_listen_of_two_sources_after_rename`, whose case with an earlier rename is expected to fail.
