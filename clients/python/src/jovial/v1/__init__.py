"""The messages of the session API, generated from proto/ by generate_stubs.sh."""
