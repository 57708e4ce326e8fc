# The torture's clients queued for a lock, and the routers were blamed

All the clients of a test shared one `http.Transport`. On a busy machine thousands of them queued for its two mutexes, and that wait was recorded as a router's late answer.
They now share no lock.
