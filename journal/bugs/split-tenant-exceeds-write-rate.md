# A split tenant exceeds its write rate

- **Found by:** a reading of the manual
- **Symptom:** A tenant with tables on two leaders writes at twice its rate.
- **Cause:** Each leader allows the whole rate.
- **Open.** No fix has been tried. `enforce_one_write_rate_on_all_leaders_of_a_tenant` is expected to fail.
