# One bucket at the peak

## Question

Does one agent keep up with 4,000 uploads a second of 20 KB, with a bucket of a million objects, and after an outage? What does each object cost?
