"""Offers tables three times their budgets in transactions, and prints the share of each budget that was served.

Usage: transactions_over_budget_waste_it.py HEATSINK_BINARY SEED. It starts a cluster of its own on loopback, with a made-up key.
"""
import hmac,hashlib,tempfile
import sys,os,subprocess,re,time,random,json,uuid,threading,http.client,collections,shutil
from concurrent.futures import ThreadPoolExecutor
binary,seed=sys.argv[1],int(sys.argv[2]); random.seed(seed)
d=tempfile.mkdtemp(); AK,SK='AKIAGAPSGAPSGAPSGAPS','s'*40
p=subprocess.Popen([binary,'dev','--port','0','--nodes','3','--routers','2','--controls','1','--dir',d,'--access-key',AK,'--secret-key',SK],stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
L=threading.local()
def call(op,b):
    if not hasattr(L,'c'): L.a=random.choice(eps); L.c=http.client.HTTPConnection(L.a)
    body=json.dumps(b).encode(); now=time.strftime('%Y%m%dT%H%M%SZ',time.gmtime()); H=lambda x:hashlib.sha256(x).hexdigest()
    h={'content-type':'application/x-amz-json-1.0','host':L.a,'x-amz-date':now,'x-amz-target':'DynamoDB_20120810.'+op}
    scope=now[:8]+'/local/dynamodb/aws4_request'; k=('AWS4'+SK).encode()
    canon='POST\n/\n\n'+''.join('%s:%s\n'%kv for kv in h.items())+'\n'+';'.join(h)+'\n'+H(body)
    for x in scope.split('/')+['AWS4-HMAC-SHA256\n%s\n%s\n%s'%(now,scope,H(canon.encode()))]: k=hmac.digest(k,x.encode(),'sha256')
    h['authorization']='AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s'%(AK,scope,';'.join(h),k.hex())
    try:
        L.c.request('POST','/',body,h); x=L.c.getresponse(); return x.status,x.read()
    except OSError: del L.c; return 0,b''
def until(op,b,want=b''):
    for _ in range(200):
        s,o=call(op,b)
        if s==200 and want in o: return
        time.sleep(.1)
    raise Exception(o)
try:
    while not os.path.exists(d+'/cluster.json'): time.sleep(.1)
    eps=[]
    def w(x):
        if isinstance(x,dict):
            if x.get('role')=='router': eps.append(x.get('address') or x['listen'])
            for v in x.values(): w(v)
        elif isinstance(x,list): [w(v) for v in x]
    w(json.load(open(d+'/cluster.json')))
    B,S=200,15
    def run(shape):
        wr,n,kb,pool=shape; T='t-%d-%d-%d-%d'%shape
        th=lambda b:{'ReadCapacityUnits':B,'WriteCapacityUnits':b}
        until('CreateTable',{'TableName':T,'KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'}],'ProvisionedThroughput':th(3000)})
        until('DescribeTable',{'TableName':T},b'ACTIVE')
        K=lambda k:{'pk':{'S':'k%d'%k}}
        if kb:
            with ThreadPoolExecutor(4) as ex: list(ex.map(lambda k:until('PutItem',{'TableName':T,'Item':{**K(k),'x':{'S':'x'*(kb<<10)}}}),range(pool)))
        until('UpdateTable',{'TableName':T,'ProvisionedThroughput':th(B)})
        bar.wait(); time.sleep(3)
        price=2*n*(kb+1 if wr else kb//4+1); out=collections.Counter(); t0=time.time()
        def one():
            ks=random.sample(range(pool),n)
            if wr: s,_=call('TransactWriteItems',{'TransactItems':[{'Update':{'TableName':T,'Key':K(k),'UpdateExpression':'ADD g :o','ExpressionAttributeValues':{':o':{'N':'1'}}}} for k in ks]})
            else: s,_=call('TransactGetItems',{'TransactItems':[{'Get':{'TableName':T,'Key':K(k)}} for k in ks]})
            if 5<time.time()-t0<5+S: out[s]+=1
        with ThreadPoolExecutor(500) as ex:
            at=0
            while at<S+5:
                at+=random.expovariate(3*B/price); time.sleep(max(0,t0+at-time.time())); ex.submit(one)
        return '%s%dx%dK:%d%%'%('rw'[wr],n,kb,100*out[200]*price/B/S)
    shapes=[(0,3,0,10**6),(0,3,20,300),(0,60,5,600),(0,2,0,10**6),(0,10,0,10**6),(1,3,10,300)]
    bar=threading.Barrier(len(shapes),timeout=60)
    with ThreadPoolExecutor(9) as ex: print(binary,*ex.map(run,shapes))
finally:
    p.terminate(); p.wait(); shutil.rmtree(d)
