keel_add_test(media keel_media)
