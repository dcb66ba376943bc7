keel_add_fuzzer(nvme keel_nvme)
